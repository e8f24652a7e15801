"""Adds up the output of steps.c by method: steps.py PERF_MAP TRACE KEYS. `jcmd PID Compiler.perfmap FILE` writes the map."""
import sys,bisect,collections
m=sorted((int(l.split()[0],16),int(l.split()[1],16),l.split(' ',2)[2].strip()) for l in open(sys.argv[1]))
st=[x[0] for x in m]; keys=float(sys.argv[3]); c=collections.Counter()
for a,n in collections.Counter(open(sys.argv[2])).items():
    a=int(a,16); i=bisect.bisect(st,a)-1
    c[m[i][2].split('(')[0].split('almanac.')[-1][-70:] if i>=0 and a<m[i][0]+m[i][1] else 'native']+=n
print('%.0f instructions a key'%(sum(c.values())/keys))
for k,n in c.most_common(32):
    if n/keys>=3: print('%6.0f %s'%(n/keys,k))
