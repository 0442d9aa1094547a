tidemark_layer(node tidemark_fleet)
