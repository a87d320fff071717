# What the fixes since 80dc559a cost

Release builds of 80dc559a and f50aaf87 ran in turn, three times each and with no warm-up run, on a virtual EPYC with 32 cores. The last command was cut off before its faults.

    scripts/workloads tidewell scarce --via c --seconds 10
    target/release/keelring-lab parcels --seconds 4 --json
    target/release/keelring-lab parcels --seconds 4 --clients 4 --len 8388608 --parcels 128 --per-s 100 --json
    target/release/keelring-lab parcels --copies | head -12

| Each run, in order | 80dc559a | f50aaf87 |
|---|---|---|
| Seconds that the virtual cores waited for their host | 387, 4, 96 | 15, 36, 4 |
| **`tidewell`, 82% held** | | |
| M pages a second | 23.3, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| p99 of a grab, in us | 2.8, 1.9, 1.9 | 1.9, 1.9, 1.9 |
| Missed, in percent | 9.9, 0.035, 0.037 | 0.036, 0.033, 0.030 |
| Late / refused, in percent | 53/1.4, 0/0, 0/0 | 0/0, 0/0, 0/0 |
| Failed transfers | 30, 0, 0 | 0, 0, 0 |
| Background cores | 8.7, 2.9, 2.8 | 2.9, 2.8, 2.8 |
| **`scarce`, 98% held** | | |
| M pages a second | 25.5, 25.5, 25.5 | 25.5, 25.5, 25.5 |
| p99 of a grab, in us | 3.2, 3.3, 3.8 | 3.6, 3.7, 3.8 |
| Missed, in percent (none late or refused) | 0.14, 0.12, 0.14 | 0.14, 0.14, 0.15 |
| Background cores | 4.1, 4.0, 4.9 | 4.3, 4.5, 4.7 |
| **100,096 parcels of 4 KiB, 64 clients** | | |
| Puts and frees a second, of 20,000 | 19890, 19926, 19460 | 19944, 19924, 19933 |
| Put, median / p99 in us | 1271/4411, 1212/3553, 2297/9067 | 1327/4269, 1594/5667, 1415/4320 |
| Free, median / p99 in us | 1301/4326, 1280/3504, 3011/9476 | 1315/4130, 1681/5837, 1395/4382 |
| Atomics for each parcel | 12.1, 12.1, 12.0 | 12.1, 12.1, 12.0 |
| List, in ms | 120, 122, 157 | 129, 124, 141 |
| Close, in ms | 257, 268, 350 | 252, 265, 260 |
| Read of 64 KiB: own pages / open parcel / by reference, median in us | 133/148/201, 135/149/203, 144/158/217 | 131/143/193, 144/158/226, 131/145/198 |
| The same of 1 MiB | 335/803/928, 365/928/1036, 463/1084/1226 | 354/810/912, 456/1101/1247, 394/947/1071 |
| The same of 8 MiB | 4911/5238/5503, 4028/4646/5101, 4697/5260/5411 | 4009/4169/4606, 5242/6085/6396, 3465/4041/4515 |
| The same of 64 MiB, in ms | 11.8/17.2/18.6, 14.5/18.5/20.4, 15.5/19.9/22.0 | 15.0/18.1/20.2, 13.0/18.5/20.4, 19.9/25.0/27.5 |
| **128 parcels of 8 MiB, 4 clients, 100 a second** | | |
| Put, median / p99 in ms | 18.2/30.2, 18.2/25.5, 19.4/33.0 | 18.8/29.4, 19.4/26.5, 20.1/31.5 |
| Free, median / p99 in us | 1246/8023, 1238/6442, 1463/7334 | 1246/6140, 1333/7374, 1201/5799 |
| Atomics for each parcel | 117.3, 117.0, 117.0 | 117.6, 117.5, 117.5 |
| List, in ms | 34, 27, 34 | 43, 31, 37 |
| Close, in ms | 55, 51, 45 | 60, 50, 67 |
| Read of 64 KiB: own pages / open parcel / by reference, median in us | 128/143/193, 126/141/190, 135/147/201 | 134/147/200, 132/148/203, 136/150/206 |
| The same of 1 MiB | 280/760/850, 357/809/904, 421/1054/1189 | 396/1007/1137, 400/998/1104, 336/410/659 |
| The same of 8 MiB | 3413/3816/3995, 4062/4639/4859, 4913/5502/5727 | 4022/4641/4906, 3906/4434/4755, 4965/5402/5544 |
| The same of 64 MiB, in ms | 14.7/18.1/19.5, 14.5/18.5/18.5, 14.1/18.6/19.5 | 15.0/19.5/20.7, 15.3/19.4/20.7, 15.3/18.8/19.4 |
| **One client: one copy / two, median in us** | | |
| Put of 64 KiB | 354/731, 348/752, 335/728 | 370/820, 372/827, 382/838 |
| Read of 64 KiB | 175/193, 185/198, 162/172 | 199/210, 173/191, 176/200 |
| Free of 64 KiB | 359/795, 362/817, 338/795 | 394/874, 382/873, 382/870 |
| Put of 1 MiB | 2126/3283, 2088/3496, 2100/3562 | 2255/3750, 2250/3660, 2325/3999 |
| Read of 1 MiB | 794/865, 803/916, 825/880 | 930/1044, 848/965, 1008/1102 |
| Free of 1 MiB | 748/1526, 764/1614, 755/1574 | 840/1705, 881/1680, 890/1724 |
| Put of 8 MiB | 5702/10582, 6648/9271, 5121/7835 | 6829/10009, 6757/10531, 4603/9802 |
| Read of 8 MiB | 5901/5550, 5677/5601, 4917/5609 | 5856/5859, 5263/5998, 4801/5456 |
| Free of 8 MiB | 1593/2803, 1557/2767, 1191/2560 | 1458/3097, 1511/2906, 1310/2533 |
| Put of 64 MiB | 25193/34593, 27442/34582, 22550/33766 | 24413/36023, 26305/35908, 20915/33168 |
| Read of 64 MiB | 22798/25791, 23745/25806, 21753/24408 | 22663/24755, 21967/26946, 20750/24478 |
| Free of 64 MiB | 4366/6819, 4754/7345, 4073/6276 | 4440/7131, 4381/7313, 4144/6217 |

With one client, every new run was slower than every old one in puts and frees of 64 KiB and 1 MiB, by 6 to 17% in the median, and in reads of 1 MiB, by 16 to 19%, though the other two commands' reads of 1 MiB do not confirm that; nobody has traced the cause. Grabs, lists, and the puts and frees of many clients or of larger parcels stay within the spread of three runs, which is wide because the host held up the first and third old runs, and a gap of 5% in some reads of 64 MiB shows in only one command of three. Not measured were the time of a single return, faults, repairs, drains, an entirely dry pool, RDMA, several machines, Spark and Dask.

## At level 14

Release builds of 80dc559a and e83fbd6f ran in the same way. Our limit of 45 s cut `scarce` off in every run, so it has no figures.

    scripts/workloads tidewell scarce --via c --seconds 8
    target/release/keelring-lab parcels --copies | head -12

| Each run, in order | 80dc559a | e83fbd6f |
|---|---|---|
| Seconds that the virtual cores waited for their host | 2, 3, 7 | 16, 16, 4 |
| **`tidewell`, at 25.5 M pages a second** | | |
| p99 of a grab, in us | 1.9, 1.8, 2.0 | 2.0, 2.0, 1.9 |
| Missed, in percent | 0.032, 0.031, 0.034 | 0.036, 0.039, 0.029 |
| Background cores | 3.0, 2.7, 2.9 | 3.0, 3.1, 2.8 |
| **One client: one copy / two, median in us** | | |
| Put of 64 KiB | 384/862, 425/920, 422/913 | 407/863, 408/871, 407/879 |
| Read of 64 KiB | 172/191, 204/227, 208/233 | 196/211, 200/216, 186/204 |
| Free of 64 KiB | 374/864, 413/917, 399/903 | 381/896, 402/893, 399/907 |
| Put of 1 MiB | 2262/3822, 2479/3969, 2344/3731 | 2309/3676, 2333/3784, 2241/3757 |
| Read of 1 MiB | 930/1141, 1090/1204, 967/1063 | 962/978, 1124/1177, 846/1026 |
| Free of 1 MiB | 829/1806, 973/1931, 915/1782 | 867/1731, 936/1857, 853/1689 |
| Put of 8 MiB | 7226/11170, 8079/11297, 5957/10094 | 7967/10857, 8864/11554, 4770/9953 |
| Read of 8 MiB | 5553/5737, 5441/5632, 5187/5742 | 6409/5769, 5676/5465, 4872/5545 |
| Free of 8 MiB | 1459/2758, 1538/2790, 1487/2605 | 1727/2825, 1619/3078, 1408/2956 |
| Put of 64 MiB | 24269/35323, 27140/38472, 26945/35201 | 27573/34470, 29013/38174, 26783/37295 |
| Read of 64 MiB | 24838/25072, 24403/30868, 23258/25747 | 24915/27153, 25211/26817, 23792/25350 |
| Free of 64 MiB | 4139/7093, 4511/7452, 4515/6656 | 4515/7850, 5311/8401, 5237/8075 |

The gap in puts and frees of 64 KiB and 1 MiB did not show again. Nothing was done about it, so we cannot say whether it was noise. Frees of 64 MiB are about 15% slower in the median, and those of 8 MiB about 8%, which nobody has traced. Nothing else was timed.
