#!/usr/bin/env python3
import collections, ctypes, glob, os, random, re, statistics as S, struct, subprocess, sys, tempfile, threading, time
ALL=list(range(32)); HI=lambda n:ALL[32-n:]; LO=lambda n:ALL[:n]
IL=[c for c in ALL if c%3!=2]
W=lambda **k: dict(dict(bulk=HI(22),stage=None,prompt=ALL,gen=ALL,idle=0,bs=200,gs=0,up=False),**k)
WAYS={"as-is":W(),"interleaved":W(bulk=IL),"gen-short":W(gs=200,up=True),"long":W(bs=3000,gs=200,up=True),
"long-interleaved":W(bulk=IL,bs=3000,gs=200,up=True),
"idle-free":W(bulk=ALL,idle=1,gs=200,up=True),"idle":W(idle=1,gs=200,up=True),"idle-interleaved":W(bulk=IL,idle=1,gs=200,up=True),
"idle10-free":W(bulk=ALL,stage=HI(8),idle=10,gs=200,up=True),
"apart14":W(bulk=HI(18),prompt=LO(14),gen=LO(14),gs=200,up=True),"half":W(bulk=HI(16),gs=200,up=True)}
if "WAYS" in os.environ: WAYS=eval(os.environ["WAYS"])
order=["warm"]+[w for _ in range(int(os.environ.get("ROUNDS",2))) for w in random.sample(list(WAYS),len(WAYS))]
tl=tempfile.mktemp(); mark=f"PL={os.getpid()}".encode()
cmd=subprocess.Popen(["bin/almanac","bench","replace","--replaces",str(len(order)),"--pause","2","--window","1","--timeline",tl,*sys.argv[1:]],env=os.environ|{"PL":str(os.getpid())},stdout=subprocess.PIPE,text=True)
libc=ctypes.CDLL(None); roles={}; way=None; done={}
def find():
    for p in glob.glob("/proc/[0-9]*"):
        try:
            w=open(p+"/cmdline").read().split("\0")
            if w[0].endswith("/java") and mark in open(p+"/environ","rb").read().split(b"\0"): roles[p]=re.sub(r"[-\d]+$","",w[-2]) if w[-4].endswith("NodeMain") else "gen"
        except OSError: pass
def info(p,k):
    n,r=open(f"{p}/task/{k}/stat").read().split("(",1)[1].rsplit(")",1); return n,int(r.split()[16])
def keep():
    while True:
        w=way
        for p,role in list(roles.items()) if w else []:
            try: ks=os.listdir(p+"/task")
            except OSError: continue
            for k in ks:
                if done.get(k) is w or p.endswith("/"+k): continue
                done[k]=w
                try:
                    n,nice=info(p,k); k=int(k)
                    b=nice>0 or role=="gen" and w["up"] and re.match("bench-upload|ZWorker|C[12] ",n)
                    os.sched_setaffinity(k,(w["stage"] if w["stage"] and nice<10 else w["bulk"]) if b else w["gen"] if role=="gen" else w["prompt"])
                    pol=5 if b and w["idle"] and max(nice,1)>=w["idle"] else 0
                    libc.syscall(314,k,struct.pack("IIQiIQQQ",48,pol,0,nice,0,1000*(w["bs"] if b else w["gs"] if role=="gen" else 200),0,0),0)
                except OSError: pass
        time.sleep(.1)
def sample():
    d={}
    for p,role in roles.items():
        for k in os.listdir(p+"/task"):
            try: d[k]=(role,info(p,k)[1],*map(int,open(f"{p}/task/{k}/schedstat").read().split()[:2]))
            except OSError: pass
    return time.time(),d,list(map(int,open("/proc/stat").readline().split()[1:]))
threading.Thread(target=keep,daemon=True).start()
i=0; before=None
def show(name,sent,live,a,b):
    rows=[l.split(",") for l in open(tl)]; names=rows[0]
    du=[dict(zip(names,r)) for r in rows[1:] if b[0]-live+.3<int(r[0])+.5<b[0]+.5]
    col=lambda e:[float(v) for r in du for k,v in r.items() if re.fullmatch(e,k) and float(v)>0] or [0]
    wt=collections.Counter(); pc=collections.Counter(); cpu=0; dt=b[0]-a[0]
    for k,(role,nice,ran,w) in b[1].items():
        o=a[1].get(k,(0,0,0,0)); wt[role if nice==0 else "bulk"]+=(w-o[3])/1e9/dt; cpu+=(ran-o[2])/1e9*(nice>0); pc[role]+=(ran-o[2])/1e9/dt*(nice==0)
    L=col("lookup_.*_p99_ms")
    print(f"{name:17} sent {sent} live {live} p99 {S.median(L):.1f} {max(L)} late {S.median(col('lateness_p99_ms')):.1f} ack {S.median(col('acknowledged_others_p99_ms')):.0f} edit {max(col('visible.*max_ms')):.0f} idle {(b[2][3]-a[2][3])/100/dt:.1f} steal {(b[2][7]-a[2][7])/100/dt:.1f} bulkcpu {cpu:.0f} runq",*(f"{k[:3]} {wt[k]:.1f}" for k in("serve","commit","gen","bulk")),"cpu",*(f"{k[:3]} {pc[k]:.2f}" for k in("serve","commit","pointer","gen")),flush=True)
for l in cmd.stdout:
    if "tables in" in l: find()
    if re.match("WRONG|FAILED|UNANS|almanac",l): print(l[:200])
    if f:=re.search(r"sent in ([\d.]+) s, acknowledged at [\d.]+ s, live at ([\d.]+) s",l):
        t=time.time(); after=sample(); name=order[i]; i+=1
        if i==1 and 'NOHUGE' not in os.environ:
            import collapse
            for p in roles: threading.Thread(target=lambda p=p:print(roles[p],collapse.collapse(int(p[6:])),round(time.time()-t,1),flush=True)).start()
        if i<len(order): way=dict(WAYS[order[i]])
        time.sleep(max(0,t+1.2-time.time()))
        if before: show(name,*f.groups()[:1],float(f[2]),before,after)
        time.sleep(max(0,t+1.8-time.time())); before=sample()
