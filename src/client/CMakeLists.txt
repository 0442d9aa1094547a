tidemark_layer(client tidemark_io tidemark_resp OpenSSL::SSL)
