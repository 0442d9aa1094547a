tidemark_layer(store tidemark_page tidemark_io zstd)
