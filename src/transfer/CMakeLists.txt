tidemark_layer(transfer tidemark_store zstd)
