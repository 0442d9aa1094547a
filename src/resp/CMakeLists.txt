tidemark_layer(resp tidemark_base)
