import sys,glob,struct,bisect,collections as C
def rd(p):
    b=open(p,'rb').read()
    for r in struct.iter_unpack('12q8i',b):
        if r[0]==0: break
        yield r
D=C.defaultdict(list)
for p in glob.glob(sys.argv[1]+'/d-*'):
    for r in rd(p): D[r[12]].append(r)
for v in D.values(): v.sort()
K={k:[r[0] for r in v] for k,v in D.items()}
cls=C.defaultdict(list); tot=0; M=C.defaultdict(list); X=[]
for p in glob.glob(sys.argv[1]+'/g-*'):
    for g in rd(p):
        w=g[1]-g[0]; tot+=w
        i=bisect.bisect_left(K.get(g[12],[]),g[0]); d=D[g[12]][i] if i<len(D[g[12]]) else None
        if d is None or d[0]>g[1]: cls['major unseen' if g[13] else 'minor'].append((w,)); continue
        M[d[16]&~64 or d[16]].append((w,d[13],d[14]==g[14])); X.append((d[10]-d[2],d[11]-d[10]))
        t={-1:'noload',0:'dram',1:'local',2:'pool'}[d[13]]
        if d[7]==0 or d[6]==0: cls[t+' left'].append((w,d[0]-g[0])); continue
        n=t+(' poll' if d[16]&64 else '')+(' same' if d[14]==g[14]==g[15] else ' other' if d[14]!=g[14] else ' moved')+(' +pf' if d[15]>1 else '')
        cls[n].append((w,d[0]-g[0],*[d[i+1]-d[i] for i in range(9)],g[1]-d[9]))
print('class n share% | mean/p50: total towake read begin locate nvm decrypt unpack copy post end resume; total s',tot/1e9)
for n,v in sorted(cls.items(),key=lambda x:-sum(y[0] for y in x[1])):
    s=sum(y[0] for y in v)
    if s<tot*.004: continue
    print(f'{n:16}{len(v):7}{100*s/tot:5.1f} |',' '.join(f'{sum(c)/len(c)/1e3:.0f}/{sorted(c)[len(c)//2]/1e3:.1f}' for c in zip(*v)))
print('locate, prefetcher',[sorted(c)[len(c)//2] for c in zip(*X)])
for m,v in sorted(M.items()):
    w=sorted(min(x[0],5e6) for x in v); l=sorted(min(x[0],5e6) for x in v if x[1]!=2); p=[min(x[0],5e6) for x in v if x[1]==2] or [0]
    print(f'mode {m:3} n {len(w)} mean {sum(w)/len(w)/1e3:.1f} near {sum(l)/max(len(l),1)/1e3:.1f} pool {sum(p)/len(p)/1e3:.0f} same {sum(x[2] for x in v)/len(v):.2f}',[int(w[int(len(w)*q)]//1000) for q in (.25,.5,.75,.9,.97,.99)])
if len(sys.argv)>2:
    cores=C.Counter(); tail=C.defaultdict(list); prev=C.Counter(); sample=[]
    for p in glob.glob(sys.argv[1]+'/g-*'):
        last=None; s=''
        for g in rd(p):
            i=bisect.bisect_left(K.get(g[12],[]),g[0]); d=D[g[12]][i] if i<len(D[g[12]]) else None
            if d is None or d[0]>g[1] or not d[7]: continue
            cores[g[14]]+=1; prev[last==g[14]]+=1; last=g[14]
            k=('same' if d[14]==g[14] else 'other')+(' pulled' if g[15]==d[14] else ' stays' if g[15]==g[14] else ' third')
            tail[k].append(g[1]-d[8]); s+=f'{g[14]}/{d[14]}/{g[15]} '
        sample.append(s[2000:2500])
    print(cores.most_common(),prev); print(*sample[:2],sep='\n')
    for k,v in tail.items():
        v.sort(); print(k,len(v),'mean',sum(v)//len(v)//1000,[v[int(len(v)*q)]//1000 for q in (.5,.75,.9,.97,.99,.999)])
