# The instructions that the table's hashes, checks and probes need. The client library reads tables too.
add_compile_options(-march=x86-64-v3 -maes -mpclmul -mprfchw)
