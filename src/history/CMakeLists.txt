tidemark_layer(history tidemark_io spdlog::spdlog)
