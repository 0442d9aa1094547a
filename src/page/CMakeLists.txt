tidemark_layer(page tidemark_base)
