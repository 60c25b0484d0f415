// Preloaded, it moves a host daemon's program and libraries into huge pages.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#define H (2UL<<20)
__attribute__((constructor)) static void go(int c,char**v){ if(c<2||strcmp(v[1],"host"))return;
 unsigned long a[999],z[999];char ok[999],x[999],l[500],p[9];int n=0;FILE*f=fopen("/proc/self/maps","r");
 while(fgets(l,500,f)){sscanf(l,"%lx-%lx %s",a+n,z+n,p);ok[n]=strstr(l,"[v")||strstr(l,"[s")||strstr(l,"[h")?2:p[0]=='r';x[n++]=!!strchr(l,'/');}fclose(f);
 unsigned long done=0;
 for(int i=0;i<n;i++)if(x[i])for(unsigned long b=a[i]&-H;b<z[i];b+=H){if(b<=done)continue;done=b;int bad=0;
  char*t=(char*)(((unsigned long)mmap((void*)0x100000000000,2*H,7,MAP_PRIVATE|MAP_ANONYMOUS|MAP_FIXED,-1,0)));madvise(t,H,MADV_HUGEPAGE);
  for(int j=0;j<n;j++){unsigned long s=a[j]>b?a[j]:b,e=z[j]<b+H?z[j]:b+H;if(s>=e)continue;if(ok[j]==2)bad=1;else if(ok[j])memcpy(t+s-b,(void*)s,e-s);}
  if(!bad)mremap(t,H,H,MREMAP_MAYMOVE|MREMAP_FIXED,(void*)b);}}
