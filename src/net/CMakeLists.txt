tidemark_layer(net tidemark_history Boost::headers OpenSSL::SSL spdlog::spdlog)
