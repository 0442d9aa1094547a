# ctest reads this once it has listed the tests. These take minutes under sanitizers, so they start first of all.
set_tests_properties(Seeds.Returns Seeds.Slices Seeds.Cluster Seeds.ThatOnceFailed PROPERTIES COST 2)
