tidemark_layer(net tidemark_fleet Boost::headers OpenSSL::SSL spdlog::spdlog)
