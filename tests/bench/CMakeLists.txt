tidemark_test(bench tidemark_bench)
