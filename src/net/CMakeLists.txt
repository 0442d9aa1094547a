tidemark_layer(net tidemark_fleet tidemark_text Boost::headers OpenSSL::SSL spdlog::spdlog)
