tidemark_layer(transfer tidemark_store Boost::headers zstd)
