import ctypes,os,sys,struct,re
libc=ctypes.CDLL(None,use_errno=True)
def collapse(pid,what="java_heap|rwxp"):
    fd=os.pidfd_open(pid); ok=bad=0; H=2<<20
    for l in open(f"/proc/{pid}/maps").readlines():
        if re.search(what,l):
            a,b=(int(x,16) for x in l.split()[0].split("-")); a=(a+H-1)//H*H
            for x in range(a,b-H+1,H):
                r=libc.syscall(440,fd,struct.pack("QQ",x,H),ctypes.c_long(1),25,0); ok+=r>0; bad+=r<=0
    return ok,bad,re.findall(r"(?:ShmemPmdMapped|AnonHugePages):\s+(\d+)",open(f"/proc/{pid}/smaps_rollup").read())
