tidemark_test(resp tidemark_resp)
