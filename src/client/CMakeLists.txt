tidemark_layer(client tidemark_net tidemark_resp OpenSSL::SSL)
