tidemark_test(text tidemark_text)
