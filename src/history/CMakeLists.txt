tidemark_layer(history tidemark_transfer spdlog::spdlog)
