tidemark_layer(client tidemark_resp OpenSSL::SSL)
