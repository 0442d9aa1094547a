tidemark_layer(node tidemark_group)
