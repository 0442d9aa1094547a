tidemark_layer(client tidemark_base OpenSSL::SSL)
