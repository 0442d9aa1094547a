tidemark_test(base tidemark_base)
