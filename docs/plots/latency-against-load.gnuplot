# Run from the repository root: gnuplot docs/plots/latency-against-load.gnuplot
set terminal svg size 720,320 font "sans,12" background "white"
set output "docs/plots/latency-against-load.svg"
set datafile separator ","
set grid
set key top left
set logscale y
set xlabel "Durable updates per second"
set ylabel "Latency (ms)"
array titles = ["p50", "p99", "Floor p50", "Floor p99"]
plot [0:100000] [1:50] for [field = 2:5] "docs/plots/latency-against-load.csv" skip 1 \
  using 1:field with linespoints title titles[field - 1]
