# Holding in the kernel
