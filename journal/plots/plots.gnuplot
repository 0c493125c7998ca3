# Draws the plots of journal/earlier-figures.md. Run from the repository root: gnuplot journal/plots/plots.gnuplot
set terminal svg size 720,320 font "sans,12" background "white"
set datafile separator ","
set grid
set key top left

set output "journal/plots/failure-timeline.svg"
set xlabel "Scheduled start (s)"
set ylabel "Update p99 per 100 ms (ms)"
set logscale y
set arrow 1 from 4, graph 0 to 4, graph 1 nohead dashtype 2
set label 1 " machine lost, 10% of clients killed" at 4, graph 0.06
data = "journal/plots/failure-timeline.csv"
plot [0:8] [10:1000] data skip 1 using ($1 / 1e3):($2 / 1e3) with lines title "On the failed node", \
  data skip 1 using ($1 / 1e3):($3 / 1e3) with lines title "Others"
unset arrow
unset label

set output "journal/plots/latency-against-load.svg"
unset logscale y
set key bottom right horizontal
set xlabel "Durable updates per second, with 4 reads each"
set ylabel "Update latency (ms)"
data = "journal/plots/latency-against-load.csv"
array titles = ["p50", "p99", "Floor p50", "Floor p99"]
plot [0:50000] [0:] for [field = 2:5] data skip 1 using 1:(column(field) / 1e3) with linespoints \
  title titles[field - 1]

set output "journal/plots/throughput-against-nodes.svg"
set xlabel "Nodes"
set ylabel "Durable updates per second"
set logscale x
plot [] [0:] "journal/plots/throughput-against-nodes.csv" skip 1 using 1:2 with linespoints notitle
