tidemark_layer(io tidemark_base)
